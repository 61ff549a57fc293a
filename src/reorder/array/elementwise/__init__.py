"""Functions of single elements, with broadcasting and type promotion."""

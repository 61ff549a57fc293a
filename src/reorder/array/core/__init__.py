"""The Array class, its views and tiles, and the lowering of its operations to launches."""

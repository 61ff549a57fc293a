# The main job on separate machines, with every function's result stored

## Questions that one machine cannot answer

Written before the clusters were started.

1. Do the start-up scripts work across machines? Eight machines answer that.
2. On as many machines as can be had, where does the time of X2 go since every function's result is stored, and how does it compare with bf7591fc on the same machines?
3. The same after the changes that this table suggests, and with one slow link (F3).
4. X1 on 16 machines, against bf7591fc and Dask.

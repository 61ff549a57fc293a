# Where the main job's time goes on separate machines

## Questions that one machine cannot answer

1. With the archive and the results on a shared store, and a network that is slower than the processors, how far is the job from the
   limit, and in which phase? 16 machines are the fewest on which nearly all bytes of the shuffle cross the network.
2. Does scratch on an object store work at that size, with data of four times the memory limits?
3. On 600 machines, how long is the tail of each phase, and what does the client or a coordinator add?

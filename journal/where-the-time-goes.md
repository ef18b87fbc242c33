# Where the time goes on 60 machines

**The question that one machine cannot answer.** On loopback a message is cheap and the nodes share one disk, so a profile there misleads. At full size, with TLS
and a key on each append: how far is an append from the hardware's floor, what do the machines do meanwhile, which are last, and at what load and number of publishers does it break?
The answer needs 60 two-core machines, and 10 eight-core ones for the publishers.

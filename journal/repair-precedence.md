# Repairs before all other work

**Problem.** A conduit's cut 20 ms into the burst of 5,000 took 900 ms on 32 cores, and over 2 s on 16. In a profile of the first 200 ms, the code of repairs had 3% of the CPU time. The rest was the
burst, the flood of the withdrawal, and the frames of both. The overload control then let every hop sleep for up to 200 ms without reading its sockets.

**Roofline.** A frame costs 110 to 150 µs in all, and a message in it a few. So 32 cores carry about 12,000 frames in 50 ms, and the burst alone wants several times that.
The order of the work inside one router cannot help, since the kernel shares the cores evenly among 600 of them.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where does a request wait? | In a queue at the receiver; in the sender's outbox | The outbox. It already holds states instead of messages, so a Path that waits ends with its hop or its adjacency |
| How do one LSP's messages keep their order? | Track the LSPs that have a waiting message; let waiting messages join any frame | They join. A message costs little beside its frame, and nothing overtakes |
| How do distant routers learn to wait? | The withdrawal, at once: 7,000 frames. A notice on all busy links: about 3,000, by estimate. A notice on the tree: 600 | The tree, and any frame that leaves anyway. The repairs carry it around a break in the tree |
| When does the wait end? | When the repairs have ended; after a fixed time | A fixed time. No router knows when all repairs have ended, and a second notice would cost as much again |
| Who batches under overload? | The receiver sleeps; the sender waits | The sender, which alone knows whether a frame has a repair. Above a lag of 6 ms the receiver still sleeps: without that, `WavesOfRequestsBesideHeavyKeepalivesLeaveEveryTunnelConfirmed` fails, also if keepalives wake nobody |

## Measurements

`pomona-600` on 16 cores beside builds, the busiest conduit 20 ms into the burst. Each figure is one run.

| Change | p50, ms | p99, ms |
| --- | --- | --- |
| None | 173; 230 | Over 2,000, twice |
| The window, its notice, the withdrawal at 80 ms, and batching at the sender | 63 | 235 |
| Also crankback, the yield, datagram keepalives, and no batching in a burst's first second | 54 | 76 |

## The notice in a quiet network

At first every router sent the notice on its tree links. For one link's cut in a quiet network, the 430 routers that repair nothing then had 40% of the CPU time until the p99, their keepalives included.
So only a router that has worked on a request, a move or a plan in the last 100 ms starts a frame for it.

## What remains

The fixed time was [replaced](repair-batches.md) later.

- The API's handlers run in the window, and took about a tenth of it in a burst. Stopping them would also delay the delivery of events.
- If the repairs outlast 80 ms, as a site's do on 16 cores, the withdrawal's flood takes a fifth of the CPU time from them. A later withdrawal would miss the 200 ms for routes: in a burst on 16 cores they took 165 and 186 ms.
- A site's loss in the burst, on 16 cores, took 1,065 ms in one run, in which 10 working tunnels read `unconfirmed`. Its repairs outlast the window. Probably they then meet the resumed burst and routers whose inputs wait; that was not traced.
- In the conduit's run the slowest request took 749 ms longer than without a failure, against a limit of 150. The window explains 110 ms of that.

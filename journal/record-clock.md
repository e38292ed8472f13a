# The time scale of the outage file

**Question.** What do stored times mean when the wall clock steps?

**The problem.** 0.3.0 moved only the open outages with a step. The skipped hour of a corrected clock was then service time without an outage, and a file that was created 30 days ahead hid all records.
A step says that one of two clocks was wrong, but not which one, or since when.

| Option | Verdict |
| --- | --- |
| Move all rows with each step | Keeps every length, but rewrites up to 1.7 million rows, and a drift of 3 s changes last year's reports. It also hides the time for which a virtual machine was really paused. Not built |
| Move nothing, and call skipped time unknown | A visit to 1970 makes all history unknown, and a backward step gives two moments one time. Not built |
| Store monotonic times, and map them when reading | Cheap steps, but no stored time is a Unix time after the first reboot, so 0.3.0 and SQL users would misread the file. Not built |
| Decide by the latest *gap* | **Chosen** |

A gap is an interval whose length only the wall clock has measured: before the file's creation, across a reboot, or skipped by a step. All else has a monotonic length.

- A step within an hour after a gap corrects the clock that measured it. The gap grows or shrinks, and at most an hour of rows moves.
- A later forward step is a new gap, and is unknown.
- A backward step that no gap can take becomes a *lead*: the file's clock runs on, and queries subtract the lead. No row changes, so a visit to 1970 leaves no trace. A forward step first takes the lead back.

The clock's state is committed with the rows that it moves. In 0.3.0 it was only in the heartbeat, so a crash between the two writes applied a step twice.

## What the comparison with the simulator found

`Availability.AgreesWithTheSimulatorUnderRandomFaults` writes a real file through cuts, crashes, lost files, steps, wrong clocks at boot and reused names, and compares reports with samples of the tunnels.

- A shrinking gap overran the periods that were replayed from the change records. A gap now starts at the last time that the file has or will get.
- A boot with a clock that is behind dropped the last changes as lying in the future.
- My first rule let any backward step shrink an old gap that was long enough. The gap before the file's creation always is, so a wrong step of 30 days moved all history, and its return made 30 days unknown. Now the step must explain most of the gap.
- My test assumed that a simulated restart keeps the monotonic clock. Each is a new boot.

## Times from outside the file

Three bugs had one cause. Change records and the gaps of other routers' switches had bare wall-clock times, which were converted again at each replay, with whatever offset held then.

| Option | Verdict |
| --- | --- |
| Keep the replayed changes in their order | Ends a deleted tunnel, but with a wrong duration. Kept for the records of 0.3.0 |
| Infer the steps from a monotonic time alone | A reboot with a longer uptime looks like a step. Not built |
| Store the monotonic clock's identity and reading with each change | **Chosen.** 11 bytes. The file's own offset dates the changes that a crash has lost. Without the file, a boot's changes get its latest offset that fits between the boots around it |

A switch's gap is converted once, when the head-end first sees it, and then moves with the head-end's steps.

The comparison now writes under wrong clocks, and allows no early start before a crash. It found two mistakes in the first version of the fix:

- A change that the file already had, made 20 s ahead, still counted as the last record before a boot. The gap was then too short for the next correction, and all history read early for good.
- The unknown seconds before a crash lay inside the gap, so a clock that briefly stepped back squeezed them to nothing. The gap now starts where they end.

## What it cannot do

A clock that goes wrong within an hour after a boot, and is corrected only after the next boot, cannot be told from two corrections. The test leaves that out.
After the loss of the file, nothing tells which of a boot's clocks was right, so the seeds that lose it make no write under a wrong clock.

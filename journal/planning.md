# Sales and planning

## Problem

`capacity --survive` must call a sale safe only if no single failure leaves a tunnel down, but head-ends do not coordinate: under shortage, timing decides who stays down.
`plan` knew only whether its answer was exact, and not which tunnels were in danger.

## Which tunnels are at risk

A tunnel is at risk if any run leaves it down: the nominal run, the random runs, or a run with the largest tunnels last. In a run that loses or preempts a tunnel, so is each rival without a spare path.

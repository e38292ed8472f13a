# Tests that must show each open bug

## The problem

In 0.3.0, `make test-known-issues` could pass while it reproduced almost nothing. Only 2 of its 24 tests were strict, a failed set-up or a timeout was a skip, and five scripts passed in one run.
An uncaught exception exited with 1, which counted as the bug. The list could link only bugs that had a script, so dozens that the journal admitted were missing.

## Options

| Option | Result |
| --- | --- |
| Strict, with one attempt | The races would fail CI at random. The scripts of slow links showed their bugs in some runs and not in others |
| A list of races, which alone are repeated | It goes stale: a partial fix turns a certain bug into a race, as happened to `churn_on_long_links_times_out_requests` |
| **Repeat every script until it shows its bug** | Chosen. A certain bug costs one attempt. A fixed one costs up to 5 minutes, and then fails its test. A failed set-up is repeated too, and is an error if no attempt shows the bug |
| Pinned seeds in CI | They take a second, but any change of the routers alters their timing. Of seven such scripts, five passed after unrelated changes. Each would have failed CI for a bug that nobody had fixed |
| **Pinned seeds outside CI, with a search** | Chosen. A script whose seed passes explores the following seeds until the violation's text appears. These bugs take about one seed in 100,000, so an hour on 4 cores may not suffice |

The README's list must equal the files in `journal/bugs` that have `Status: open`, and every script must be named in one of them. So a bug without a script is listed too.

## What remains

The stage takes about 2 minutes. About 25 open bugs have no script, and their files name their test or say that there is none. The extended scripts that have lost their seed have not been seen to fail since, and neither has the upgrade from 0.1.0 been repeated.

# The dashboard's data path

## Problem

The page shows every link direction of 600 routers, live, and must not disturb the routers or expose the API token.

## Options

| Option | Verdict |
| --- | --- |
| The browser calls the routers | Not built. The token would reach the browser, and every router would need CORS |
| Read one router's database | Not built. It lists only usable directions, so it cannot show a cut link, and it says nothing about agreement |
| Follow every router's event stream | Not built. A cut produces a ledger event for each hop of each tunnel, so the routers would encode the most just when they are busiest |
| Poll status and links, on demand | Chosen. The cost is constant, and zero while no page is visible |

The server does not decode the routers' answers. It checks that each is valid JSON, and joins them into one document.

## Measurements

`pomona-600` with 40,000 tunnels, on 32 cores at a load average above 160 from other work, so these figures are upper bounds.

| Quantity | Value |
| --- | --- |
| Router CPU for one call, mean of 100 on one router: ping, status, links | 0.11, 0.19, 0.74 ms |
| CPU of all routers without and with an open page, two runs | 2.32 and 2.83 cores; 2.92 and 3.20 cores |
| One frame while zooming, in Chromium without a GPU | 23 to 24 ms |
| First display without coordinates, with the layout | 0.7 to 0.9 s |

The links call is the expensive one, because the router builds and sorts the reservations even when the caller declines them.

## Access

A loopback port is open to every user of the machine, whereas the API needs a token even there. So the page has a random key of its own, in
the URL's fragment. The `Host` check is a second barrier against DNS rebinding.

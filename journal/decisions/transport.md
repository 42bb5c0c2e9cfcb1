# UDP as the default transport

## Problem

The same sealed messages can travel in datagrams or in HTTP requests. HTTP passes more firewalls and retransmits by itself.
UDP has less overhead and no connection. The links delay packets by 0.5 to 600 s, and every byte is billed.

## Measurement

`fleetgrad bench transports --minutes 40`: real agent runtimes and a live cluster on the unscaled clock, with the default
policy and windows of 8 rounds. A relay on sockets cannot delay TCP's own packets, and this kernel has no `netem`, so all IP
packets pass through a TUN device that delays, drops and counts them. Its total, 3,404,160 bytes, equalled the kernel's counter
of the device. Each row has 6 agents and includes their start, so 15 gradients an hour is out of reach, and differences of
one are noise.

| One-way delay, s | Loss | UDP bytes/h | HTTP bytes/h | UDP applied/h | HTTP applied/h | UDP meter / packets | HTTP meter / packets |
|---|---|---|---|---|---|---|---|
| 0.5 | 0 | 26,900 | 45,800 | 14.0 | 13.0 | 1 | 1.02 |
| 0.5 | 10% | 28,300 | 50,100 | 13.3 | 13.5 | 1 | 1.00 |
| 10 | 0 | 27,800 | 105,900 | 13.8 | 13.0 | 1 | 1.49 |
| 10 | 10% | 26,600 | 106,000 | 12.0 | 13.0 | 1 | 1.61 |
| 50 | 0 | 27,200 | 117,400 | 11.8 | 11.5 | 1 | 2.05 |
| 50 | 10% | 23,300 | 119,300 | 9.0 | 7.5 | 1 | 1.96 |
| 100 | 0 | 25,300 | 38,300 | 10.8 | 0 | 1 | 1.06 |
| 100 | 10% | 22,000 | 34,500 | 7.5 | 0 | 1 | 1.18 |

Where both work they deliver about the same. HTTP costs 1.7 times the bytes on the best link and 4 to 5 times from 10 s on,
since every new connection retransmits on a timer that starts at 1 s. At 100 s it never connects: Linux gives up on the
handshake before the first answer arrives. UDP is the default, and its meter matched the packets to the byte.

## A wrong guess: a constant overhead for HTTP

The first meter charged a fixed amount per HTTP exchange. In a 3-minute run it was right at 0.5 s, but counted half of the
packets' bytes at 10 s and a third at 50 s, so the budget did not hold over HTTP. Options:

- Read `TCP_INFO`. It exists on Linux only, and misses the bytes of duplicates received and everything after the close.
- Estimate from the duration: TCP's timer doubles, so charge the exchange again each time its duration doubles beyond 6 s.

The second is built. It errs on the safe side, by up to a factor of two (the last column). It is charged afterwards, so over
HTTP the budget is an estimate and not a guarantee.

Keep-alive connections were not tried. They could save one handshake per window, between the fetch and the submission; the
gateway closes an idle connection before the next window.

## Really 600 s

`fleetgrad bench slow-link`: 12 new agents behind a UDP relay that held every datagram for 600 s and dropped 10% (11.0%
observed), while 48 fast agents kept a live cluster at one version per 30.0 s. All 12 had a gradient applied.

| Event | First agent | Last agent | Lower bound |
|---|---|---|---|
| Cookie | 1,200 s | 1,230 s | One round trip |
| Verified policy | 2,400 s | 2,701 s | Two round trips |
| Acknowledgement | 3,869 s | 4,703 s | Three round trips and the wait for a slot |

All 25 outcomes heard by then were `applied`, with lags of 41 to 58 versions against the limit of 60. The agents used 27,600
to 34,800 bytes in the last hour. Every policy and acknowledgement was checked against the committed log. The run had windows
of 8 rounds and preceded the final learner and a change of the order in which replicas are tried.

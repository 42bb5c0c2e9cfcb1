# Names with IPv4 and IPv6 addresses

**Problem.** The UDP transport used only the first address of a name. With A and AAAA records and one working family, an agent could get no policy.
HTTP tried the addresses in turn, but waited for the kernel's connection timeout on a silent one, in every exchange.

| Option | Verdict |
|---|---|
| The next address after each timeout | The agent also changes replica then, so the second family comes after 4, 12 and 36 s with three replicas |
| Always send to both families | Doubles the uplink |
| Send to both after 3 s of silence | On a 600 s link nearly every request follows 3 s of silence |
| Send to both at first, and after silence of two round trips plus 3 s (chosen) | One extra datagram per replica and process, and one per probe in an outage |

The C client starts anew with every command, so a race at each start would cost too much. It sends to both families only after a timeout: a silent
family costs it 1 s, where the backoff through five replicas added up to 31 s.

## Simulated fleets

They had a second transport, with connected sockets, the first address only, and other HTTP errors. It handed sockets with `IP_RECVERR` to
uvloop, and two of four runs died of SIGSEGV while a port was closed. Fleets now call the shipped transports. The event loop watches only
the descriptor of the transport's own selector, which never has an error condition.

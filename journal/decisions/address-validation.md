# Long replies over UDP without a handshake

## Problem

A fetch is about 80 bytes and its reply about 900, or up to eight datagrams in a catch-up. An enrolled, compromised
device could forge its source address and aim that at a victim. A handshake costs a round trip of up to 20 minutes.

## Options (computed, for 15 fetches per hour)

| Option | Amplification | Cost |
|---|---|---|
| QUIC's rule: at most three times the request | 3 | 6 KB of padding per hour |
| Always pad the request to the reply's size | 1 | 18 KB per hour, and no reply of several datagrams |
| A cookie bound to the address; without it, no more than the request | 1 | One round trip after each change of address |

Chosen: the cookie, with padding as the agent's answer when its address changes on every exchange. The cookie
covers the host but not the port, so NAT rebinding is free, and it expires after one to two days.

First contact is padded only to 134 bytes, the size of a reply with an empty update. Without that, every agent of a new
cluster paid the cookie's round trip to learn that the policy is version 0. In the simulator the first version came after 3
rounds instead of 6 with mixed delays, and after 46 instead of 79 with delays of 300 to 600 s. A fully padded request buys one part, which is not a whole policy after the first block
rotation, while the probes of an agent that does not know its round-trip time would each cost 2.5 KB. In a live run
with 3,330 new agents there were 2.7 such refusals per agent, of 54 bytes each.

## Several replies to one request

One reply per request looked cleaner. But on a 600 s link 40% of updates span a rotation and need two datagrams,
and a second round trip makes the gradient stale. Fragmenting in the transport loses all for one lost datagram. Each
part is therefore a self-contained reply, which also makes a catch-up resumable.

## The source address of a reply

A replica listens on all interfaces, and the kernel chose each reply's source by the route back. On a host with several
addresses that can be another one than the request reached, and the agent, like a NAT, drops such a reply. A request from
127.0.0.1 to 127.0.0.2 showed it, on `0.0.0.0` and on `::`. The worker now reads each request's destination (`IP_PKTINFO`)
and sends from it. One socket per address would have needed a list of addresses that follows the interfaces.

## Replays

Random nonces with a cache of recent ones fail when an attacker cycles through more captured requests than the cache
holds, and those replays would spend the victim's rate limit. A counter with a 64-request window does not have that
fault. A replay spends no tokens and draws at most one 54-byte refusal per round, which carries the highest counter,
so that a device that lost its state can continue.

## Traffic of a chain of padded fetches

With a rotation of 30 versions, a 600 s link whose address changes within a round trip uses 59.8 KB an hour, against the 50 KB that
its test allowed with a rotation of 120. Per hour, 24 padded fetches take 30 KB, their replies 15 KB, and submissions the rest. Two savings
were estimated from the packet trace and not built. Padding to 1.2 times the largest one-block reply saves about 9 KB, but a larger
update is then refused. Not repeating a link of the chain saves 7 KB, but one loss then costs a round trip of 20 minutes. The test holds
every other case to 50 KB, and held these to 61 KB until [one-round-trip.md](one-round-trip.md).

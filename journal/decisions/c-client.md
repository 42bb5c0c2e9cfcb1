# A C client as a test of the specification

## Problem

`docs/protocol.md` claims to be all that a client's author needs. Its own tests were written with the implementation in
view, so they cannot show that. `clients/c` was written from the page and its vectors, without reading the source of the
`protocol`, `policy`, `agent` or `coordinator` packages.

## Result

The first build reproduced every section of the vectors, the parameters bit for bit. The first run against a live cluster
committed 24 versions from its gradients. No byte layout or formula was wrong or missing. Two fields are not compared
directly: `first_words`, which the exact parameters imply, and `decoded`, which is the coordinator's step.

## What the specification lacked

| Finding | Evidence | The C client |
|---|---|---|
| Wrong: "a submission is always large enough" for an unvalidated address | With a 7-byte gradient, an 88-byte submission was refused as `ADDRESS_UNVALIDATED`; its reply would have 111 bytes | Handles that refusal for every request |
| A revoked agent "gets no part", but there is also a refusal `REVOKED` | A live fetch got the refusal | Reports both as a revocation |
| No bound on an update's size, which firmware needs for its buffer | `part_count` allows 66 MB | Assumes at most 33 bits per coefficient |
| No bound on a submission's size or on the number of layers | Creation of a cluster refuses a submission above 1,100 bytes | Checks the datagram's size; at most 16 hidden layers |
| The codec does not say whether `u` may exceed 32 bits, records may descend, or zero bytes may trail | | Rejects the first two, accepts the third |
| No rule for parts of two updates that interleave | | The higher target wins; at an equal target, base 0 |
| After `REPLAYED`, a client cannot tell whether the network duplicated its request | | Always repeats, and still accepts the earlier reply |
| Not stated: how long outcomes are kept, whether a gradient may be sent again after `CONFLICT`, and what follows the last `counter` | | Saves its last outcome; takes a new sequence number; stops |
| The vectors have no discrete or imported-weights fingerprint, no update of several parts and no invalid input | | Live tests and the fuzzer cover them |

## Decisions

- **Undo an update by subtraction.** Verification needs the updated coefficients, and a copy costs 1.8 MB. Addition modulo
  2^32 is reversible, and a second pass fails at the same bit, so a rejected update is subtracted again. The fuzzer checks
  that the base is restored.
- **Regenerate the basis.** Stored directions and initial parameters would take 1.7 MB. Regenerating the directions makes a
  projection 0.41 ms, against 580 ms for the 1,536 backward passes of a default gradient, so it was not optimized.
  `-O3` gave 0.38 ms.
- **Identify a submission by the hash of its input.** The dither is random, so repeating a killed `submit` would otherwise
  encode the same gradient under a new sequence number, and apply it twice.

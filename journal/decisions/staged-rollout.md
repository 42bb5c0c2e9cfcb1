# Staged rollout

In release 0.4.0 every device acted on every version from the first day, so an operator could neither limit the harm nor measure the effect.

| Question | Options | Choice |
|---|---|---|
| Who decides a device's arm | The device, from a fraction in the reply; the gateway | The gateway. It costs one flag bit that 0.4.0 clients ignore, and devices need neither the key nor their labels |
| The hash's key | The server's private key; a random key in the log | The log. Replacing a leaked server key would otherwise redraw the groups during a trial |
| A new draw for each share | Yes; no | No. A larger share then only adds devices, and no building switches back and forth |
| `rollout set F` without a label | Keeps the labels' shares; replaces them | Replaces them, because `rollout set 0` must stop every device. Shares of 0 are kept. At first only `--keep-labels` kept them, so raising the fleet's share silently switched excluded hospitals on |
| The history of arms | A table in the archive; a replay of the administrators' entries | The replay. It needs no archive migration, and follows changes of labels |
| 0.4.0 firmware in the control group | Withhold the policy; serve it | Serve it, since every request gets the latest version. Such a device acts, which biases a measured effect towards zero |

A new cluster in real time starts at 5%. One on a faster clock has only simulated devices, and an existing one has no rollout entry; both act at 100%.

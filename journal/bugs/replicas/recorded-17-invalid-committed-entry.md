# recorded-17: An invalid committed entry stops the cluster until a restore (one instance fixed)

Found by the project's earlier work. Every archive [stops before such an entry](../../decisions/etcd-stalls.md), and agents are refused. Writers validate
each entry first, so only a defect or a downgrade commits one.

**Instance.** The model tester of the `core` area committed a job with a NaN through the Python API, after which all three replicas set their archives aside.
[core-5](../jobs/core-5-nan-setting.md) has the cause, the fix and the test.

**Status.** Only that instance is fixed. Any other invalid committed entry would still require a restore.

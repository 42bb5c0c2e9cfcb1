# Identify a disk by its sentinel's birth time, and start empty volumes from the repository

**Problem.** The kubelet changes the group and mode of every file at each mount. That sets the ctime, by which the marker recognised a copy, so each restart of a pod cost a rejoin,
and a restart of all pods needed all to answer. A new cluster also needed an initial archive on each volume.

## Telling a copy from a change of mode

| Option | Verdict |
|---|---|
| The inode number | A restored copy often gets the number that the deleted original had |
| A symbolic link as the sentinel | The kubelet changes the group of links too |
| `fsGroupChangePolicy: OnRootMismatch` alone | A setting that not every driver honours is no fix |
| Birth time and mtime (chosen) | No copy can set the first, and a change of mode sets neither |

A copy that overwrites files in place keeps their birth times. So each save now creates a new sentinel and deletes the previous one, and an earlier marker matches nothing.
What remains is an overwrite that preserves times, from a copy of the current marker, which is at most a second behind etcd. The ctime caught that; now only the peers' records do.
Without birth times, the ctime still decides. `/tmp` of the development machine reported a birth time of 0, which is therefore treated as absent.

## The first start

| Option | Verdict |
|---|---|
| The initial archive in the Secret | A Secret holds 1 MB, and a restored archive does not fit. After the loss of every volume, the cluster would silently begin again |
| An init container that copies it | The same second fault |
| Download it from the repository, if that still ends with it (chosen) | The cluster's first upload, within seconds, makes a second beginning impossible |

The download goes to another file and is then renamed: three equal prefixes would pass for a new cluster.

## One StatefulSet for each replica

`cluster remove` can remove any replica, and names are never reused, but ordinals have no gaps. Separate sets also keep each replica's key out of the other pods.

No container engine or Kubernetes API was available, so the image and the manifest are untested.

# A killed upload of over 4 GiB leaves its parts on S3

Severity: broken promise. Status: open.

**How it showed.** The manual's advice on a bucket's lifecycle has no rule that aborts unfinished uploads.

**Found by.** An independent tester, at `bbf2f81a`.

**Cause.** checkpoint/store/s3.py sends an object of over 4 GiB in parts. If the writer is killed, S3 keeps and bills those parts, and no listing of objects shows them. So no clean-up deletes them. No checkpoint depends on it.

**Fix.** None was tried. Name the rule `AbortIncompleteMultipartUpload` in docs/cluster.md, or have a clean-up abort the uploads of attempts that are over.

**Test.** None yet. It needs an S3 server that lists unfinished uploads, and a writer that is killed between two parts.

# A short manual

**The problem.** At `bbf2f81a`, docs/ had 33,000 words and the changelog 13,600, and a list of 29 corner cases was 45% of the README.
Each fix had added a sentence to some page, so most pages listed what past bugs had done. A newcomer could not find how to do the usual thing:
no page showed how to start etcd, or led from a first run to an export.

**The options.**

| option | why it lost, or won |
|---|---|
| Shorten the sentences, and keep every case. | Earlier revisions did that. The pages became dense without becoming short, and needed a glossary. |
| Keep a second, complete reference in docs/. | Two descriptions of each rule drift apart, and every fix has to change both. |
| **Cut cases.** Each page has the usual case and its command, and then one table of what can go wrong. | Chosen. A case stays only if a user must act on it or it is a promise. |

**The result.** docs/ has less than half of the words, and `tests/test_docs.py` holds it to a budget. Exact timeouts and thresholds are at their constants.
Every promise of [the audit's list](../tests/audit/PROMISES.md) stays in force, whether or not the manual still spells out its cases.

**Where the rest went.** The passages that were cut describe `bbf2f81a`, and are not kept up to date:

- [details/](details/) has the exact rules for [failures](details/failures.md), [checkpoints](details/checkpoints.md), [spot checks](details/spot-checks.md), [clusters](details/cluster.md),
  [data](details/data.md), [forks](details/forks.md), [the contract](details/your-model.md), [Hugging Face models](details/huggingface.md), [fault injection](details/chaos.md),
  [speed](details/speed.md) and [monitoring](details/monitoring.md), and [the long changelog](details/changes.md).
- [older-benchmarks.md](older-benchmarks.md) has the figures of earlier commits, and [projection.md](projection.md) the projection to 40 billion parameters.

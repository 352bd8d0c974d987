# Sixteen contradictions between the documents of 0.3.0

A model's list of the promises found them. Pass 2 resolved each.

| Contradiction | Resolution |
|---|---|
| The list of silent losses lacked a deleted MinIO register and a corrupt last WAL frame. | The product: both are fixed. |
| The CAS service "never serves older data". | The product refuses the three known rollbacks. `bugs/witness/cas-service-serves-after-rollback.md` shows why the rest cannot be detected. |
| "The group stops" on conflicting logs, or one replica does. | The text. The replica that notices stops, and nothing is overwritten. |
| Requests of an old generation are refused, but not with `generation = 0`. | The text. Such a request names no generation, and refusing it would break existing programs. |
| An idempotency key holds for 7 days, but the window can be set. | The text: 7 days is the default. |
| `rebuild-store` resumes every group, or needs a flag. | The text. Resuming without the flag lost writes (`bugs/recovery/rebuild-store-accepts-restored-site.md`). |
| A rolling restart causes no error, but refuses `min_copies = 2`. | The text. Accepting those would break their promise. |
| A damaged block loses only its records, but a damaged index loses more. | The product loses fewer keys, and the text names the rest. A key whose row is lost must fail. |
| `paired` beside lost ranges | The text. The status lists those ranges separately. |
| A node without its disk joins, or exits. | The unit's comment was wrong. |
| Timestamps of format version 1, `expires` in a trim, rewritten key runs, a step back of the witness, one node or a wave at a time, and the clamp of the buffer limit | Six texts omitted a harmless condition. |

# Three limits in Amazon's documents

None was reproduced on Amazon S3.

| Limit | Change | Test |
|---|---|---|
| A false `NoSuchKey` for 15 minutes after versioning is enabled. A node would revoke the store. | Once a response has named a version, a listing must confirm an absent key. Amazon does not say that listings are right in that time. | A mock |
| 3,500 writes and 5,500 reads per second and prefix | The default budget is 2,500 instead of 4,000, since a call has up to two reads. | The schedule |
| Millions of versions of a key. A solo node kept 21,600 a day. | Beyond the latest 900, one stays per 10 minutes. A restart forgets those 900. | The selection only |

# A cut that cut nothing

`test_store_retries_what_s3_says_to_retry` failed once under ASan, with an undecided completion.

**Cause.** The proxy's fault "cut" sends half of an answer, and closes the connection. A part's answer is empty, so the client saw a whole one, kept the connection, and sent the completion on it as it closed. That never arrived. A completion is sent only once, so the store rightly told its caller to do the work again, which the contract test does not do. The reads that verify a repeated part had probably shifted the numbered faults onto that part. With the fault placed there, 2 of 14 runs failed in this way.

**Mend.** After an empty answer the proxy says that it closes. The faults, their places and the assertions are the same. None of 14 such runs then failed.

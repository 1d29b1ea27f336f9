# What is a costly request?

A feed's usual request was "costly", since that was judged against a plain one: 330 seen ids were enough. It is now judged against the mean of the gateway's own ordinary requests.

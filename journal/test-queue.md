# One queue for all tests

2027-01-08. Status: in use.

`make test` took 34 minutes, in five steps that each waited for their slowest package.
It is now one queue of jobs, each in a cgroup of its own, that knows the cores and RAM that each test needs.
The price is a table of measurements, which goes out of date slowly.

    make test

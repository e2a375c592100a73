# The asynchronous HTTP server

## Problem

cpp-httplib 0.11 had one thread per connection and no limits, so 400 lines around it added them. 64 idle connections still locked out every client.
It read `?fleet=owner=acme` as `acme` and `?name=A?` as `A`. Only two routes checked their query, so `PUT .../admission?min_rate_bps=512000` requested
best effort. Replicated writes take about 200 ms, so 10,000 per second are 2,000 pending requests.

## Decision

- Boost.Beast and Boost.URL, in the same module that only the launcher loads. One thread runs a coroutine per connection.
- A handler gets a responder that any thread can call later. Blocking handlers run on one pool per route, which has threads only while it has work.
  With a shared pool, 384 requests for a silent host would delay `/metrics`. `asio::thread_pool` starts all of its threads at once.
- At the limit of connections or of body bytes, the connection that has waited longest for its client is closed. Timeouts alone only set the rate
  at which idle clients must reconnect to lock others out.
- The router refuses every query parameter and precondition that a route does not declare, so a new route is strict by default.
- TLS needs another `Connection::Stream`, a handshake and a shutdown. A stream detects a disconnection by reading, not by `POLLRDHUP`, for that reason.

## Measurements

`wrk` with one thread against `up` on 48 satellites, all on 4 cores of a shared machine with a load average of 35 to 50. Old and new ran alternately,
three times each.

| | cpp-httplib | Beast |
|---|---|---|
| Cached `/v1/network`, 1 connection | 9,200 to 10,600/s | 5,600 to 6,400/s |
| 32 connections | 48,000 to 56,000/s | 30,000 to 34,000/s |
| 1,000 connections | 24,000 to 35,000/s, with 4,800 to 6,500 errors in 2 s | 17,000 to 18,600/s, without errors |
| `/v1/terminals/0`, paced by the launcher | 1,000/s | 1,000/s |
| One creation; a batch of 5,000 | 74 to 76 ms; 0.27 to 0.33 s | 74 to 77 ms; 0.31 to 0.33 s |
| Private dirty memory of the median access node | 928 KiB | 932 to 936 KiB |

A blocking route is about 60 us slower per request, probably because it now changes threads twice. That was left: a dashboard sends a few requests per
second, and the route that needs the rate responds asynchronously.

The module alone, with a handler that responds after 200 ms from another thread, on 3 cores:

| Connections | Responses per second | p50, p99 | CPU per response | Memory |
|---|---|---|---|---|
| 2,200, three runs | 10,060 to 10,160 | 203 to 204 ms, 229 to 242 ms | 32 to 37 us | 21 MiB |
| 8,000, one run | 26,200 | 280 ms, 312 ms | 36 us | 47 MiB |

The one I/O thread therefore saturates near 27,000 requests per second.

## What failed

Asio treats `ECONNABORTED` from `accept` as "would block". With edge-triggered epoll, the connections behind it in the backlog then waited for the next new
one, and `test_api_survives_transient_accept_error` timed out. `enable_connection_aborted` makes it an error, which is retried.

## The resulting design

### Limits

The server holds 10,000 connections, or half of the descriptors that `ulimit -Hn` leaves, and 256 MiB of bodies. At either limit it closes
the connections that have waited longest for their clients. Idle ones are closed after 60 s. Changes of terminals hold no thread while they wait. Any other route runs 384 requests at once, 16 of them for one fleet, and others wait up to 5 s.
Listings and service records have [lower limits](bugs/listings-stall-other-minimums.md). A chunked body's trailer is discarded.
Requests wait so that a terminal host gets at most 1,000 reads per second from each machine, and an access node 20 queries.

Headers have at most 64 KiB, and a request must arrive within 5 s. A node must answer within 3 s. TLS is version 1.2 or later, and renewed files are taken within a second.
A token has 32 to 1,024 letters, digits or any of `-._~+/=`. A user's stream omits moves and renewals, can omit the first of two versions within 10 ms, and ends if its terminal host does not answer.
A fleet's stream then continues from the registry, about once per second.

# Splitting the package of web sessions

## The problem

`spring.session` had 98 classes, and about half of them formed one cycle. A reader of the code for WebSockets had to know visits, stores and copies.

## What was done

Responses' output (`output`) and WebSockets (`socket`) now lie below it, under import rules, and know nothing of sessions. Each asks one interface: `GatedRequest` and `Requests`.
That moved 22 classes, and added three interfaces and two adapters. No stored class changed its name, and no behaviour changed. It was not timed.

## What was left

| Option | Why not |
|---|---|
| Put the output above the sessions | `Visit`, `Store` and the inner methods of `OneHeapSession` would become public, in the package that applications use |
| Move the copied attributes out too | `Copies`, `Visit` and `OneHeapSession` call each other in many ways. An interface would only repeat all three. So they and `Store` still form a cycle |

// One of the packages in node_modules has Go code. This file keeps that out of our module.
module typescript

package actor

// Copies is how many store servers keep each pack.
const Copies = 3

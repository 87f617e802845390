// Package service holds the work that a node does for the whole cluster, beside serving its actors.
//
// Each package below it has a constructor that names what it needs, and package daemon starts and stops it.
package service

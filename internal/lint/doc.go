// Package lint holds the project's house rules, as tests.
package lint

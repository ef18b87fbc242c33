// Package config defines the settings of one node and loads them from flags, the environment and a file.
//
// Each setting is declared once, as a flag. The flag --memory-limit is also the environment variable
// WEIR_MEMORY_LIMIT and the key memory-limit in the YAML file named by --config. A flag overrides the
// environment, which overrides the file. An unknown key in the file is an error that names it.
package config

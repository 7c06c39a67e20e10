// Package redact removes secrets from text that is printed.
package redact

import "regexp"

// Placeholder stands for a secret, as in url.URL.Redacted.
const Placeholder = "xxxxx"

// passwordPatterns match USER:PASSWORD@ in a value formatted with %q, and in a word.
var passwordPatterns = []*regexp.Regexp{
	regexp.MustCompile(`((?:^|\s)"(?:\w+://)?[^\s":/]*:)(?:[^"\\/]|/[^"/]|\\.)(?:[^"\\]|\\.)*@`),
	regexp.MustCompile(`((?:^|\s|://)[^\s":/]*:)(?:[^\s/]|/[^\s/])\S*@`),
}

// RemovePasswords replaces the password of each URL in text. Unlike package url, it accepts
// an invalid URL, such as one without a scheme or with an unescaped password.
func RemovePasswords(text string) string {
	for _, pattern := range passwordPatterns {
		text = pattern.ReplaceAllString(text, "${1}"+Placeholder+"@")
	}
	return text
}
